import java.io.*;
import java.net.*;
import java.net.http.*;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import javax.net.ssl.*;

/** Does what relay.py does, with HttpClient or with HttpURLConnection. */
class Relay {
    public static void main(String[] args) throws Exception {
        trust(System.getenv("AUTHORITY"));
        var client = HttpClient.newHttpClient();
        var input = new BufferedReader(new InputStreamReader(System.in));
        for (String line; (line = input.readLine()) != null; ) {
            var words = line.split(" ", -1);
            var url = URI.create(words[1]);
            var answer = args[0].equals("HttpClient") ? send(client, words[0], url, words[2]) : send(words[0], url, words[2]);
            System.out.println(answer.split("\n")[0]);
        }
    }

    static String send(HttpClient client, String method, URI url, String body) throws Exception {
        var request = HttpRequest.newBuilder(url).method(method, HttpRequest.BodyPublishers.ofString(body)).build();
        var answer = client.send(request, HttpResponse.BodyHandlers.ofString());
        return answer.statusCode() + " " + answer.body();
    }

    static String send(String method, URI url, String body) throws Exception {
        var connection = (HttpURLConnection) url.toURL().openConnection();
        connection.setRequestMethod(method);
        if (!body.isEmpty()) {
            connection.setDoOutput(true);
            connection.getOutputStream().write(body.getBytes());
        }
        int status = connection.getResponseCode();
        try (var content = status < 400 ? connection.getInputStream() : connection.getErrorStream()) {
            return status + " " + new String(content.readAllBytes());
        }
    }

    static void trust(String file) throws Exception {
        var store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null);
        store.setCertificateEntry("server", CertificateFactory.getInstance("X.509").generateCertificate(new FileInputStream(file)));
        var managers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        managers.init(store);
        var context = SSLContext.getInstance("TLS");
        context.init(null, managers.getTrustManagers(), null);
        SSLContext.setDefault(context);
    }
}
